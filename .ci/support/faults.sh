# shellcheck shell=bash
# Sourced after lib.sh by the steps that run the scripts in testdata/faults. It builds the programs that they need.
. .ci/support/servers.sh
faults=testdata/faults
build_program

for pair in OLD=56259ac OLD2=e862b83 UNFIXED=62ddca3f OLD4=7b87ae2c OLD5=edda767b OLD6=10e8e05e; do
  beside build_release "${pair#*=}"
  export "${pair%=*}=$cache/tabletrail-${pair#*=}"
done
export SLOW=$BUILT/slowclock
once "$SLOW" build_folder $faults/hosts/slowclock
await_all
await_servers

# run_faults timed|long|short AT-ONCE
run_faults() {
  local status=0
  # Debian's Python comes first, since it is the one that has openpyxl.
  SOURCE=$PWD PATH=/usr/bin:$PATH ONLY=$1 AT_ONCE=$2 TOOK=$work/$1.took $faults/run "$program" $faults || status=$?
  echo "the slowest $1 ones, in seconds: $(sort -nr "$work/$1.took" | sed -n 1,12p | paste -sd ,)"
  return $status
}
