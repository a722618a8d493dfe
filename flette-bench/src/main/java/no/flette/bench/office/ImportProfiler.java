package no.flette.bench.office;

import static no.flette.bench.workload.Trial.WRITER;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import no.flette.bench.row.Figures;
import no.flette.bench.row.Stopwatch;
import no.flette.bench.system.Namespace;
import no.flette.bench.system.SwitchedNetwork;
import no.flette.bench.workload.ArrivalCheck;
import no.flette.bench.workload.StagedTree;

/** Samples every node from its creation until each device has all files of an import. */
final class ImportProfiler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private record Node(String name, long processId, Namespace namespace, NodeProfile profile) {}

  private final List<Node> devices = new ArrayList<>();
  private final List<Node> servers = new ArrayList<>();
  private final Map<String, ArrivalCheck> checksByName = new LinkedHashMap<>();
  private final Map<String, Double> arrivalSecondsByName = new LinkedHashMap<>();
  private final FutureTask<Void> sampling = new FutureTask<>(this::sampleNodes);

  ImportProfiler(Office office, SwitchedNetwork network, StagedTree tree) {
    for (int device : office.trial.listDevices()) {
      String name = "d" + device;
      devices.add(
          new Node(
              name,
              office.trial.getSystem().getDeviceProcessId(device),
              network.getDevice(device),
              new NodeProfile(new ArrayList<>(), office.linkRate)));
      checksByName.put(name, new ArrivalCheck(List.of(office.getRoot(device)), tree.files()));
    }
    for (long processId : office.trial.getSystem().listServerProcessIds()) {
      servers.add(
          new Node(
              "s" + servers.size(),
              processId,
              network.getServers().get(servers.size()),
              new NodeProfile(new ArrayList<>(), office.linkRate)));
    }
    Thread.ofPlatform().daemon().start(sampling);
  }

  /** Returns the end of each phase, and each node's activity until 90% of the readers were done. */
  List<Measurement> awaitMeasurements() throws IOException, InterruptedException {
    try {
      sampling.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot sample the nodes", e);
    }
    List<Node> writers = List.of(devices.get(WRITER));
    List<Node> readers = devices.stream().filter(node -> !writers.contains(node)).toList();
    List<Measurement> measurements = new ArrayList<>();
    measurements.add(summarizePhase("copied", writers, this::getArrivalSeconds));
    measurements.add(
        summarizePhase("uploaded", writers, node -> node.profile.findSendEndSeconds()));
    measurements.add(
        summarizePhase("downloaded", readers, node -> node.profile.findReceiveEndSeconds()));
    Measurement installed = summarizePhase("installed", readers, this::getArrivalSeconds);
    measurements.add(installed);
    double endSeconds = installed.details().getValue("p90_s");
    for (Node node :
        devices.stream().sorted(Comparator.comparingDouble(this::getArrivalSeconds)).toList()) {
      measurements.add(
          new Measurement(
              node.name + " complete_s",
              getArrivalSeconds(node),
              node.profile.summarizeUntil(endSeconds)));
    }
    for (Node node : servers) {
      measurements.add(
          new Measurement(
              node.name + " sampled_s", endSeconds, node.profile.summarizeUntil(endSeconds)));
    }
    return measurements;
  }

  private Void sampleNodes() throws IOException, InterruptedException {
    Stopwatch stopwatch = new Stopwatch();
    while (arrivalSecondsByName.size() < checksByName.size()) {
      for (Node node : Stream.concat(devices.stream(), servers.stream()).toList()) {
        node.profile
            .samples()
            .add(NodeSample.readSample(stopwatch.getSeconds(), node.processId, node.namespace));
      }
      for (Map.Entry<String, ArrivalCheck> check : checksByName.entrySet()) {
        if (check.getValue().isComplete()) {
          arrivalSecondsByName.putIfAbsent(check.getKey(), stopwatch.getSeconds());
        }
      }
      Thread.sleep(SAMPLE_INTERVAL);
    }
    return null;
  }

  private double getArrivalSeconds(Node node) {
    return Objects.requireNonNull(arrivalSecondsByName.get(node.name));
  }

  private static Measurement summarizePhase(
      String name, List<Node> nodes, ToDoubleFunction<Node> endSeconds) {
    List<Double> seconds = nodes.stream().map(endSeconds::applyAsDouble).toList();
    return new Measurement(
        name + " last_s",
        Figures.computePercentile(seconds, 100),
        new Figures()
            .addFigure("p50_s", Figures.computePercentile(seconds, 50))
            .addFigure("p90_s", Figures.computePercentile(seconds, 90)));
  }
}
