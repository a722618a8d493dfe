package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.device.DeviceConfig;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.platform.Futures;
import no.flette.testkit.simulator.SimulatedCluster;

/** Runs the commands of files on demand on beta. */
abstract class BaseOnDemandScenarioTest extends BaseHistoryScenarioTest {
  interface Command<T> {
    CompletableFuture<T> start(OnDemandFiles files) throws IOException;
  }

  final void restartWithCache(long cacheBytes) throws IOException {
    beta.getNode().crashNode();
    beta.setConfig(
        DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, cacheBytes)));
    beta.startProcess();
    syncAfterDelay();
  }

  final void fetchPath(String path) throws IOException {
    runCommand(files -> files.fetchPath(path));
  }

  final <T> T runCommand(Command<T> command) throws IOException {
    return beta.awaitResult(() ->
        Futures.startOperation(
            () -> command.start(beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER))));
  }
}
