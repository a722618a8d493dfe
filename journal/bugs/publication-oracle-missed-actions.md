# The publication oracle missed four causes

**Found by.** Failing seeds on dd24edb0, in which the product was right.

| Seeds | Error | Correction |
|---|---|---|
| 5389, 9054, 9633 | A wait counted as having published a `touch` or `mkdir` at an ignored path. | It covers those actions as it covers writes: not while a rule may hide them. |
| 6927 | A restore without times counted as touching the files that were present. | It touches the files of the backup. |
| 3522 | After `mv p q; mv q r`, a save under the name `p` marked the first rename as published. The reuse of `p` then excused nothing. | It excuses the second rename until the first has a record or is acknowledged. |
| 22113, 24669 | A resolve's delete had to follow its save, although the user had overwritten those bytes around a crash. | An overwritten resolve explains it, as an overwritten new name does. |

**Tests.** Three in `PublicationOracleTest`.
