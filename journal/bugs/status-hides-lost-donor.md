# `grid status` reported 10 shares after a donor lost its disk

**Found by.** An independent tester (a model), on real processes: `regressions/load/status_hides_lost_donor_shares.py`.

**Symptom.** Three donors restarted with empty disks during a move. Every server was `ready` with 10 of 10 shares, and 7 existed.

**Cause.** A recipient takes its tasks for moves, with 10 shares elsewhere, until `recountMoves`. Nothing called that.

**Fix.** Every change of the peers calls it. From reading: a server also did not count a base that it had promoted as pending while it pinned
that base again after a removal.

**Cost.** During a move, a change of the peers makes the recipient count the holders of its queued tasks again (not measured).

**Tests.** `RedundancyReportTest.lostDonorLowersTheBoundDuringAMove`, and its random operations.
