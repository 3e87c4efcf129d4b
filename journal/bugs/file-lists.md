# Lists of files: repeated lines, empty lists and CR line ends

| Input | Before | Now | Rejected |
| --- | --- | --- | --- |
| A repeated line, or overlapping directories with `-r` | `mirror extend` added two mirrors | Each inode is visited once. A bitmap for each 128 inode numbers keeps that to a few bits a file | Comparing the text, which misses `./a`, links and overlaps |
| An empty list for `resync wait` | Exit code 0, so a job could delete its previous checkpoint | An error | Waiting for the whole cluster, which hides the mistake |
| CR alone as line end | `rm -f` matched nothing and exited with 0 | An error that names the line | Splitting at CR: one name with a CR would remove two other files |
