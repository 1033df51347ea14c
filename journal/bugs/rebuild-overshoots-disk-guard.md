# A rebuild filled its disk past the point at which it should wait

**Found by** a test of rebuilds on a small disk.

**How it showed.** On a disk of 400 MB, of which 80 MB should stay free, the target's writer ran out of room.

**Cause.** The rebuild ran at full speed until it saw too little room, which it does only seconds after it has sent the copies.

**Fix.** `DiskGuard` limits the rate so that each node's spare room would last for 10 s, going by the source's size. The same run now stops with 76 MB free.

**Cost.** A rebuild is slower once a disk has less room to spare than it fills in 10 s, and a large one reaches its speed about a second later. The estimate is too low for a mapping that stores several times as much as the source's.

**Test.** `DiskGuardTest`.
