package no.flette.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystemContract;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.KeyValueStoreContract;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the suites of the real implementations against the simulated ones. */
class PlatformContractTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("node");

  @Nested
  @ParameterizedClass
  @EnumSource(FileSystemProfile.class)
  class Disk extends FileSystemContract {
    private final FileSystemProfile profile;

    Disk(FileSystemProfile profile) {
      this.profile = profile;
    }

    @Override
    protected FileSystem createFileSystem() {
      node.setFileSystemProfile(profile);
      return node.getFileSystem("disk");
    }

    @Override
    protected Scheduler getScheduler() {
      return node.getEnvironment().scheduler();
    }

    @Override
    protected void waitUntil(BooleanSupplier condition) {
      assertThat(world.runUntil(condition, Duration.ofSeconds(10))).as("%s", events).isTrue();
    }

    @Override
    protected boolean hasPosixAttributes() {
      return profile != FileSystemProfile.WINDOWS;
    }
  }

  @Nested
  class Store extends KeyValueStoreContract {
    @Override
    protected KeyValueStore.Factory getFactory() {
      return node.getStores();
    }
  }
}
