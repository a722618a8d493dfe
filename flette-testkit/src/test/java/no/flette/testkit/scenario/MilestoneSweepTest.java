package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import no.flette.core.Hash;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.platform.Futures;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Races the creation of milestones with overwrites, collection, wipes, power losses, wrong clocks
 * and partitions. The properties {@code milestones.firstSeed} and {@code milestones.seedCount}
 * select the seeds.
 */
class MilestoneSweepTest extends BaseMilestoneScenarioTest {
  private static final int ROUND_COUNT = 4;
  private static final int FILE_COUNT = 4;
  private static final int MAX_LOST_DISK_COUNT = 5;

  /** Each content that a path has had, oldest first. */
  private final Map<String, List<Hash>> hashesByPath = new TreeMap<>();

  private final Map<String, Map<String, List<Hash>>> allowedHashesByName = new TreeMap<>();
  private final List<String> savedNames = new ArrayList<>();
  private final Set<SimulatedServer> lostDisks = new HashSet<>();
  private Random random = new Random(0);
  private int requestCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("milestones.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("milestones.seedCount", 5));
  }

  @BeforeEach
  @Override
  void startDefaultCluster() {}

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyListedMilestoneRestoresAndEverySavedOneIsListed(long seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    startGrid(
        seed,
        10 + random.nextInt(5),
        Duration.ofSeconds(1 + random.nextInt(4)),
        ServerConfig.DEFAULT.withRepairAfter(Duration.ofSeconds(3 + random.nextInt(20))));
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          if (sender.equals(beta.getNode())
              && (request.hasPutShares() || request.hasListMilestones())) {
            requestCount++;
          }
        });
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound("round " + round);
    }
    alpha.getDisk().deleteRecursively("set");
    runFor(COLLECTION_SECONDS);

    assertThat(verifyGrid().problems()).isEmpty();
    List<SimulatedServer> servers = new ArrayList<>(cluster.getServers());
    Collections.shuffle(servers, random);
    servers.subList(0, 7).forEach(server -> server.getNode().wipeDisks());
    List<Milestone> listed = listMilestones(gamma);
    System.out.printf("seed %d: %d saved, %d listed%n", seed, savedNames.size(), listed.size());
    assertThat(savedNames).isSubsetOf(listed.stream().map(Milestone::name).toList());
    for (Milestone milestone : listed) {
      Map<String, Hash> restored = readMilestone(gamma, "set", milestone.id());
      Map<String, List<Hash>> allowed =
          Objects.requireNonNull(allowedHashesByName.get(milestone.name()));
      assertThat(restored).containsOnlyKeys(allowed.keySet());
      restored.forEach((path, hash) -> assertThat(allowed.get(path)).contains(hash));
    }
  }

  /** Each file must have its content at the request, or one that it got during the creation. */
  private void runRound(String name) throws IOException {
    overwriteFiles();
    alpha.awaitAcknowledged();
    SimulatedServer restored = chooseServer();
    restored.getNode().crashNode();
    SimulatedNode.Snapshot snapshot = restored.getNode().takeSnapshot();
    cluster.startServers();
    runFor(3);
    // A slow writer spreads its steps over the faults.
    beta.getNode()
        .setWorkDelay(
            DelayRange.of(Duration.ofMillis(1), Duration.ofMillis(2L << random.nextInt(11))));
    int firstIndex = hashesByPath.values().iterator().next().size() - 1;
    CompletableFuture<Milestone> creation = startCreation(beta, "set", name, YEAR.multipliedBy(10));
    if (random.nextBoolean()) {
      collectDuring(creation);
    }
    for (int step = 0; step < 12; step++) {
      cluster.getWorld().runFor(Duration.ofMillis(random.nextInt(10 << random.nextInt(10))));
      injectFault();
    }
    if (random.nextBoolean()) {
      restored.getNode().crashNode();
      restored.getNode().restoreSnapshot(snapshot);
    }
    cluster.getWorld().getNetwork().healPartitions();
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    cluster.startAll();
    runFor(60);
    assertThat(verifyGrid().problems()).isEmpty();
    lostDisks.clear();
    beta.restartProcess();
    if (creation.state() == Future.State.SUCCESS) {
      savedNames.add(name);
    } else if (creation.isDone()) {
      System.out.println(
          "refused: " + Futures.requireIoException(creation.exceptionNow()).getMessage());
    }
    Map<String, List<Hash>> allowed = new TreeMap<>();
    hashesByPath.forEach((path, hashes) ->
        allowed.put(path, List.copyOf(hashes.subList(firstIndex, hashes.size()))));
    allowedHashesByName.put(name, allowed);
  }

  /** Stalls the writer after a random request, for about as long as a collection takes. */
  private void collectDuring(CompletableFuture<Milestone> creation) throws IOException {
    int stallCount = requestCount + 1 + random.nextInt(50);
    waitUntil(() -> requestCount >= stallCount || creation.isDone());
    int stallSeconds = 3 + random.nextInt(12);
    beta.getNode()
        .setWorkDelay(
            DelayRange.of(Duration.ofSeconds(stallSeconds), Duration.ofSeconds(stallSeconds + 1)));
    overwriteFiles();
    runFor(stallSeconds);
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
  }

  private void injectFault() throws IOException {
    SimulatedServer server = chooseServer();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        if (lostDisks.size() < MAX_LOST_DISK_COUNT) {
          lostDisks.add(server);
          server.getNode().wipeDisks();
        }
      }
      case 2 -> server.getNode().wipeStores();
      case 3 -> server.getNode().losePower();
      case 4 -> server.setIsolated(true);
      case 5 ->
          network.partitionNodes(
              server.getNode(), random.nextBoolean() ? beta.getNode() : chooseServer().getNode());
      case 6 -> network.healPartitions();
      case 7 ->
          cluster.getServer(random.nextInt(3)).getNode().shiftWallClock(YEAR.multipliedBy(11));
      case 8 -> {
        if (random.nextInt(3) == 0) {
          beta.getNode().crashNode();
        }
      }
      default -> overwriteFiles();
    }
    if (!server.isRunning() && random.nextBoolean()) {
      server.startProcess();
    }
  }

  private void overwriteFiles() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      byte[] content = createRandomBytes(100 + random.nextInt(20_000), random.nextLong());
      alpha.getDisk().writeFile("set/" + index, content);
      hashesByPath
          .computeIfAbsent(Integer.toString(index), _ -> new ArrayList<>())
          .add(Hash.computeHash(content));
    }
  }

  private SimulatedServer chooseServer() {
    return cluster.getServer(random.nextInt(cluster.getServers().size()));
  }
}
