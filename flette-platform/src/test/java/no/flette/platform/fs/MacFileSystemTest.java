package no.flette.platform.fs;

import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.MAC)
class MacFileSystemTest extends HostFileSystemContract {}
