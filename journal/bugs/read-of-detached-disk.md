# A read of a detached disk failed after 3 s

Reads cut their 30 s wait to 3 s for any chunk that was flagged as lost, and `disk detach` fails its target at once.

Deleting the short timeout would make each read of a file that is really lost take 30 s. So it now applies only if no blob
is on a failed target that may return, and `disk detach` fails a target without declaring it lost. The decision also uses the
present map, because the chunk's flag lags behind a disk that has just returned.
