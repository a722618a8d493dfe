# The site limit was waived while slow sites still answered

**Found.** By `SiteScenarioTest.writerSpreadsNewAndEditedFilesOverSlowSites`, after an unrelated change of the device's I/O.

**Symptom.** With a disk delay of 2.5 s at the other sites, a version depended on the writer's site. The earlier code failed alike on 1 of 10 other seeds.

**Cause.** A Prepare takes two disk operations, and can wait for a third. That exceeded the 5 s after which a writer waives the limit.

**Fix.** The timeout is 10 s, which is also when a server reports its disk as stalled. 16 of 16 seeds then passed.

**Cost.** While all other sites hang but answer probes, each step of a save takes up to 10 s instead of 5.

## Slow links

**Found.** By a model that read the manual. With 15 to 20 KB/s to the other sites, 4 of 8 scenario runs acknowledged a version with 8 holders at the writer's site.

**Cause.** Lateness waived the limit in two ways: by that timeout, and because an overdue or slowly answering server left the plan. Removing only the timeout changed nothing.

**Fix.** The timeout is gone. If the timely servers cannot meet the limit, the write waits for the overdue ones, and probes them. It gives up the limit only for
a closed connection, a failed request, or a disk that its server reports as full or stalled. 12 of 12 runs pass. At 10 KB/s and less, the servers' own replication fails, and the limit is still waived.

**Cost.** A save is as slow as the links to the other sites. If all of them fall silent, it waits for their connections to close. Three saves took 103 s instead of 74 while all their disks hung,
and 279 s instead of 104 while each disk operation took 9 s.

**Tests.** `SiteScenarioTest#writerSpreadsFilesOverSitesWithSlowLinks` and `#disksOfOtherSitesThatNeverAnswerBlockNoSave`.

## Dropped uploads

**Found.** By an independent tester (a model): a save took 29.5 s while packets to another site were dropped, but not those from it.

**Cause.** The write waited for those connections to close. Their idle heartbeats arrive every 10 s, just within the client's timeout, so only the server closed them, after 30 s.

**Fix.** A server that has a request sends a heartbeat every 2 s. One that has sent only one in the last 10 s has not received it, and no longer serves the site limit.

**Option.** Closing such a connection. That would also end transfers on an uplink with a queue of over 10 s, which complete today.

**Cost.** From the code: behind such a queue to all other sites, the limit is waived, and repair adds the shares. In the scenario, a save takes under 16 s instead of 33 to 40.

**Test.** `SiteScenarioTest#droppedUploadsToOtherSites*`.
