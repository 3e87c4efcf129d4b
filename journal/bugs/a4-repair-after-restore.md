# A4: repair never finished after `lost restore`

Found by a model that did not write the code.

**Symptom.** After a truncation, a restore, `mirror extend` and one loss, each rebuilt unit failed its checksum.

**Cause.** The restore gave all layers the copy's new generation. A layer with truncated bytes then claimed to be the
contents of that generation, so repair took the new mirror's zeros for its bytes.

**Fix.** A restore gives the layers and the copy new generations in their old order. For records of 0.3.0, a whole copy is no
source of a layer that has bytes outside the copy's folded ranges.

**Rejected or wrong.** The second rule alone misses a punched hole below 4 KiB, which a fold fills. That case stays for a
file that 0.3.0 restored.

**Test.** `LostRestore.LeavesATruncatedFileRepairable`.

**Cost.** A restore may raise the generation by more than one.
