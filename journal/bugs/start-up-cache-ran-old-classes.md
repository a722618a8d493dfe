# The start-up cache ran old classes

After a text in a jar was changed, the launcher printed the old one.

**Cause.** The launcher relied on the JVM to reject a cache whose jars have changed. JDK 25.0.3 does not (JDK-8377932).

**Fix.** The cache's name has a checksum of Flette's jars and of the other jars' names. On Windows, where a batch file has no cheap checksum, `bin/package` writes the build's
name into the scripts. A release that is unpacked over another version also leaves the old jars, which came first on the class path; both launchers now refuse that.
On Linux and macOS, a failed training is repeated after a day instead of never.

**Test.** `InstallationTest.startUpCacheRunsNoClassOfAReplacedJar`.
