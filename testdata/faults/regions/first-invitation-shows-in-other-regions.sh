#!/usr/bin/env bash
# The survey's first invitation is to the north. Expected: the south's log doesn't name that person. Control: it is the second.
. "$(dirname "$0")/../lib.sh"
own_settings
two_regions
triggered || must on office invite "$W/tom.invitation" --name "Tom <tom@example.org>"
must on office invite "$W/nora.invitation" --name "Nora <nora@example.org>" --region north
step office exchange
must as sam clone "$W/host/regions/south" sam
must on sam log
! grep nora@ <<<"$said" || wrong "the south's log names her"
