# 820. Where the time goes after the speed work

## The question for separate machines

[690](690-where-the-time-goes.md) is the table from before. Its two commits ran on different machines, so it could not show a gain.
**On the same machines, how long do 0.5.0 and the new code need for 40 million files through 2,000 mounts, and why?**
Does the new code also finish beside a removal, and with a metadata node and a server lost at the peak? One host ends at about 17,000 files a second, so it cannot tell.
