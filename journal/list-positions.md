# List positions

## Problem

The manual's ordered list used a random REAL between the neighbours' values. A gap ran out after 36 inserts, and the list was then
renumbered. An insert that was concurrent with that landed elsewhere: A B C D E, with x inserted before E, became A x B C D E. Two members'
runs of inserts also interleaved.

## Options

Only the bold option was built; the others fail by reasoning.

| Key | Assessment |
| --- | --- |
| A fraction of any length, with random digits | Never renumbers, but runs interleave, and each append adds a bit. |
| A fraction followed by the device's id | The same, and only ties are ordered. |
| A tree path with a random writer per process | Runs stay together, but each start of the app adds a level to an appended list: kilobytes after a few years. |
| **A tree path with the device as writer, and a signed number per level** | A run in either direction counts within one level. |

The order is that of a tree with left and right children, as in the Fugue list algorithm. The function has only its two arguments and no tombstones, so it
infers the later insert from them: the one with the longer path, or the one farther from 0 in one run. It extends that one, so that all of a device's
adjacent inserts stay in a range that starts with its id. A device continues its shallowest run that fits, so alternating members add one level each, not one per turn.

A random suffix of five characters keeps two calls with equal arguments apart, as on a restored device, or if the query that finds the neighbours hides a
row. Children do not inherit it. Only digits and lower-case letters occur, so NOCASE gives the same order.

## Lengths

`PositionGeneratorTest` makes 20,000 inserts by four randomly alternating devices. The longest position is below 60 characters for appends, prepends, and
inserts after the first or before the last item, and has 216 for uniformly random indexes. Always inserting between the two latest items
adds a level each time; any scheme needs at least a bit for that.

## Wrong guess

The first version chose the root of `lower` whenever the roots differed. Between `Apple` and `Apple pie` the first position needs a root of its own, and the next
insert before it then found no gap. It now descends into the root of `upper` if that starts with `lower`.
