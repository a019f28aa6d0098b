# Regions: a region's own curators

## The problem

A region must review while no office machine is on, but its curator must not decide about shared tables, rules or another region's rows. Her review is judged twice, and about sixty places ask `Trusts` with nothing but an author's name.

## Options

| option | why or why not |
| --- | --- |
| Give `Trusts` the commit and the table. | Every caller would need both, and the merge's guards have neither. |
| Judge each sync twice, with her as a curator and as a member, and keep the second's breaches in shared tables. | It covers rules, but not who may settle a clash, which is decided for a whole backlog. |
| Have the exchange record a wait on her shared rows. | The lifted commit would depend on the rules of the moment, so two exchanges could write different ones. |
| **Decide once for each sync whether she is a curator in it.** | Chosen. She is if all that she wrote or merged in came from her region, has no recorded wait, and is in regional tables. Otherwise the ordinary code judges her as a member. |

The price is that one shared row makes the rest of that sync a member's too. Nothing is lost by that: it waits.

On the region's own host she is simply trusted, since the whole judges again. Only a national curator's changes to the rules and the members pass the audit there, and only a national curator's relay counts.

## What failed on the way

Her acceptance of a locked table was first taken for a change of its definition, since its resolution names no row. Every such review waited again in the whole. The test for definitions was dropped, since a lifted change of one already records a wait.
