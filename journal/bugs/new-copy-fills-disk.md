# A restore that did not fit took a live index down

**Found by** an independent test of faults. Release 0.5.0 has it too.

**How it showed.** Two disks of 100 MB were 54% full, and a snapshot of 50 MB was restored. Both filled to the last byte. A small index beside it had acknowledged writes that it could neither flush nor replay, so its searches got a 503 and its gets and deletes hung, until the restored index was deleted.

**Cause.** Only the controller kept new copies out of the [reserve](../room-for-writes.md), and it goes by the size that serving copies report. A shard that nobody has served counts as empty. The controller also places a primary where there is no room, if there is none anywhere. The download itself never looked at the disk.

**Fix.** A copy is *new* if its folder was empty when it was opened, until it serves a checkpoint. Before it downloads anything, it sets room aside for all that it lacks. Writes and other new copies count that room as taken, and it shrinks as the bytes arrive. If the room is not there, the copy fails with the figures, which health shows. It keeps no files, and tries again every few seconds, here or on another node.

| Option | Outcome |
|---|---|
| Refuse the restore by its manifests' size | It mends one way in. A clone, a rewind and a failover have the same hole, and the disks may change before the download |
| Stop a download when it reaches the reserve | The useless part would stay, and the live index would get 429s until somebody deleted it |
| Check every copy that does not serve | A replica that returns to a full shard, whose disks all stand at the reserve, might never catch up. So a folder with old files is exempt |
| Keep the whole reserve from a new primary too | A full shard stands at the reserve, so it might not load on an empty disk of the same size, and could then not be shrunk. So a primary may take the room for merges, but not the floor or the room of unpublished writes |
| **Set all of the room aside first** | Chosen |

**Cost.** A new copy measures the disk once, and fetches no merge ahead until its first checkpoint is loaded. A restore that only just fits stops its node's writes with a 429, as any full disk does.

**What is left.** A copy that finds files in its folder is not checked. That includes a first download that a restart interrupted, which did fit when it began. [A later fix](returning-copy-fills-disk.md) closed that.

**Tests.** `NewCopyRoomTest` and `OversizedRestoreIT`.
