# The site limit was waived while slow sites still answered

**Found.** By `SiteScenarioTest.writerSpreadsNewAndEditedFilesOverSlowSites`, after an unrelated change of the device's I/O. With a disk
delay of 2.5 s at the other sites, a version depended on the writer's site. The earlier code failed alike on 1 of 10 other seeds.

**Cause.** A Prepare takes two disk operations, and can wait for a third. That exceeded the 5 s after which a writer waives the limit.

**Fix.** The timeout is 10 s, which is also when a server reports its disk as stalled. 16 of 16 seeds then passed.

**Cost.** While all other sites hang but answer probes, each step of a save takes up to 10 s instead of 5.
