# Files that look random

## The problem

An office file or a photo was written whole at each save, 1.02, though most of its bytes had not changed. The sample that spots random
bytes kept it from the delta coder. Trying every overwrite would read a base for each value that really is new.

## Finding resemblance

| Option | Verdict |
|---|---|
| Try by each range's odds, as for text | Not built. New values would cost a read in fifty, and a range with both kinds would get one answer |
| A min-hash of the whole value | Not built. It reads every byte of every value, and matches only by chance |
| Sketches in the leader's memory | Not built. A file that is saved once an hour, or under a new leader, would find none |
| **Four marks in the item, and a search for them near their old places** | Kept. Making it reads 128 bytes. A value of the same size is searched for a sixteenth of its length, and one whose size differs by over a quarter not at all |

The sketch adds about 21 bytes to an entry and to a row of the index. [The manual](../docs/internals/compression.md#which-files-gain) has what real
files gain.

Text gets a new base once its deltas have cost as much as one. That is right for deltas that grow steadily. A zip file's stay about
the same, as its text is rewritten each time, and that rule would double their cost. So the sketch also counts the deltas, and a new
base is due when a delta costs more than the average save since the last.

## Unzipping: measured, and not built

`preflate-rs` 0.7.6 turns a deflate stream into its text and the corrections that give the same stream back. We ran it on ten versions
of each file, on one core of a busy machine. The delta is Zstandard's, from the first version's text. Shares are of the zipped size.

| File | Delta of the zipped bytes | Of the unzipped | Unzipping, CPU s/GB | Zipping again | Added to a get |
|---|---|---|---|---|---|
| docx of 170 KB, python-docx | 0.51 | 0.005 | 379 | 132 | 23 ms |
| docx of 164 KB, LibreOffice | 0.61 | 0.005 | 214 | 127 | 21 ms |
| xlsx of 155 KB, openpyxl | 0.51 | 0.047 | 162 | 72 | 11 ms |
| xlsx of 151 KB, LibreOffice | 0.57 | 0.049 | 179 | 87 | 13 ms |
| Gzipped JSON of 85 KB | 0.70 | 0.026 | 197 | 82 | 7 ms |

Every stream came back exactly, and it would write a tenth to a hundredth of the bytes. It loses on the other two counts:

- **CPU.** A put must unzip, and zip again for the check: 230 to 510 s/GB, where compressing text takes 5. Just to match the disk's
  100 MB/s would take over 20 cores. Each get, and each ranged get, would zip the whole file.
- **Stored data would depend on the library.** Its corrections are relative to its own model of the compressor, so only that model
  can read them. We would have to keep that version's code for good.

It would suit an archive that is seldom read and has cores to spare.
