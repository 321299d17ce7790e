# A file that has not been measured

## The problem

A retention does not count what no funds have paid for ([1820](1820-what-a-flood-may-cost.md)). That figure was kept in a note beside the file's first home, and a file with no note counted in full. Notes are missing after a new disk, a new key, a crash, a copy by hand, an upgrade from 0.7.0 and a first retention. Each [deleted history](bugs/new-disk-prunes-the-archive.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Move the note to the archive with its file | It covers a new disk, but no crash, copy or upgrade. Inheriting, cutting and salvaging would each have to carry it. |
| Put the figure in the file's name or its blocks' heads | A new disk format, and 0.7.0's files still have none. |
| Measure all at the start | Hours, for an archive of terabytes. |
| Count nothing for an unmeasured file | A full disk with a new retention could not start until it had read the whole retention. |
| Take an unmeasured file to be all unpaid, and measure it in the background | Chosen. |

Unpaid bytes are spared only as far as the disk has room. So the files from the newest down to any one count their size, less the lesser of their unpaid bytes and that room. That never rises with the unpaid bytes. What is deleted on the greatest guess would therefore be deleted on the true figures too, and a full disk still makes room at once.

The exception is a flood that waits to be thinned, which counts nothing however full the disk is. It lies in the newest files, so a start measures those itself.

## What is left

- The room is that of the data directory, even for files in the archive.
- A flood that waits to be thinned, has lost its notes, and is larger than both that room and what a start measures, counts by the excess. That takes a new disk, smaller than a few minutes' flood.
