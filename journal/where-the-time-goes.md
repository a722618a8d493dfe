# Where the time goes

The main job is that a saved file appears on every other device, also while one device imports 50,000 files. This is one run of `09fd2354`:

    bin/bench office r9i --readers 22 --no-peer --profile --seed 1

**It is not the full size.** The firm has 130 devices, 30 servers and 2 million files, and a folder has 26 readers. No cluster was available, so all nodes shared one
otherwise idle AMD EPYC virtual machine with 32 cores and 125 GiB. The run had 30 servers, one importer and 22 readers of one new folder, each behind its own link of 958 Mbit/s.
It left 6 GiB of memory free, so 26 readers would not fit. The data was on tmpfs, and the links have no delay. The import had 2,781 MB, and all devices together
saved 14 ordinary files a second. Every byte and conflict flag was verified.

| | Measured | Limit, or cause |
|---|---|---|
| **The import, on the last reader** | **88.6 s, 3.8 times the limit** | **23.2 s:** the content crosses the importer's link once, and each reader's link meanwhile. The servers' 30 links need 17 s for 22 copies. |
| Phase: copy into the folder | 6.2 s | One machine |
| Phase: upload | 88.2 s | One machine. It sent 9,323 MB, 3.35 times the content, which takes 77.9 s of its link. |
| Phase: download; half, 90%, last | 88.2, 88.3, 88.3 s | It ends with the upload. |
| Phase: install; half, 90%, last | 88.9, 88.9, 88.9 s | The first reader ended at 88.4 s. |
| The long tail, from 90% to the last | None | The last readers were last by one sample. They have equal work, and all waited for the importer's last files. |
| **An ordinary save, to the slowest of 22 devices** | **Median 306 ms; slowest 1% from 2,731 ms,** to 3,898 ms; 1,190 saves | **8.4 ms** for the largest save to cross one link, and 0.8 ms for the median one. The importer's own saves had 2,217 ms. |
| The importer, until the 90% | Computing 95%, sending 88%, disk 0%, idle 1% | It used 1.5 cores, and had 3.6 runnable threads. |
| The median reader | Computing 79%, receiving 29%, disk 1%, idle 17% | It used 0.87 cores, and had 2.7 runnable threads. Idle readers waited for the upload: none ended over 0.7 s after it. |
| The median server | Computing 42%, sending 23%, receiving 4%, disk 0%, idle 52% | It used 0.22 cores, and had 0.64 runnable threads. The servers sent for 1% to 44% of the time, so none was saturated. |
| All nodes | 2,404 CPU seconds: importer 129, readers 1,703, servers 572 | That is 27 of the 32 cores. A reader spent 1.5 ms per file. |

## Method

`--profile` samples every node from `/proc`, about twice a second in this run, so the phases are exact to 0.5 s. *Computing* is the share of samples with a runnable thread, and
*disk* that with a thread in an uninterruptible sleep. *Sending* and *receiving* are the bytes over the link's rate. These overlap. *Idle* is the time in which a node did none of them.
A transfer ends with its last interval above a quarter of the link's rate.

## What stands in the way

1. **The importer's link bounds the import.** It is busy for 88% of the time, with shares. Only sending the content once can get below 78 s, as the [relay upload](relay-upload.md) would.
2. **The shared cores would bound it next, at 75 s.** About two thirds of the runnable threads waited for a core. Separate machines have no such bound, so this run cannot show what follows the link there.
3. **The saves' delay is not traced by stage.** The importer's saves were no slower than the others, so its link does not explain it. The wait for cores is the likely cause here: with 6 readers the
   99th percentile was [332 ms](../docs/performance.md#the-office). But [130 devices on 57 machines](firm.md) also had 2.9 s on an earlier commit, with saturated links of the servers.

The run has no real disk, slow link, fault or aged grid. No speed work has followed it yet.
