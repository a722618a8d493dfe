package no.flette.bench.scale;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import no.flette.bench.row.Figures;
import no.flette.bench.scale.HostRecord.DeviceRecord;
import no.flette.bench.scale.Workload.Save;
import no.flette.bench.scale.Workload.Transfer;

/**
 * The time from each save of a round to each of its readers. A delivery from or to a returning
 * device that ends after the device has left is kept apart, and timed from the return at the
 * earliest.
 */
final class Deliveries {
  /** A save's latency by reader. */
  record Sample(Save save, Map<Integer, Double> millisByReader) {
    double getSlowestMillis() {
      return Collections.max(millisByReader.values());
    }
  }

  private final Workload workload;
  private final Plan plan;
  private final IntFunction<DeviceRecord> getDevice;
  private final List<Sample> samples = new ArrayList<>();
  private final List<Sample> returningSamples = new ArrayList<>();
  private final Map<String, Long> endMicrosByTransfer = new HashMap<>();

  /** Fails if a save or a transfer is missing on any reader. */
  Deliveries(Workload workload, IntFunction<DeviceRecord> getDevice) throws IOException {
    this.workload = workload;
    this.plan = workload.getPlan();
    this.getDevice = getDevice;
    for (Save save : workload.listSaves()) {
      addSave(save);
    }
    for (Transfer transfer : workload.listTransfers()) {
      for (int device : workload.listDevices(transfer.folder())) {
        long micros =
            requireTime(getDevice.apply(device).transferMicros(), transfer.name(), device);
        if (!wasAbsent(device, micros)) {
          endMicrosByTransfer.merge(transfer.name(), micros, Math::max);
        }
      }
    }
  }

  /** Returns the samples of the saves from {@code startMicros} until {@code endMicros}. */
  List<Sample> listSamples(long startMicros, long endMicros) {
    return samples.stream()
        .filter(sample -> sample.save().timeMicros() >= startMicros)
        .filter(sample -> sample.save().timeMicros() < endMicros)
        .toList();
  }

  List<Sample> listReturningSamples() {
    return returningSamples;
  }

  Sample getSlowestSample() {
    return Stream.concat(samples.stream(), returningSamples.stream())
        .max(Comparator.comparingDouble(Sample::getSlowestMillis))
        .orElseThrow();
  }

  /** Returns when {@code transfer} was complete on the last device that had not left. */
  long getEndMicros(Transfer transfer) {
    return Objects.requireNonNull(endMicrosByTransfer.get(transfer.name()));
  }

  /** Returns tab-separated lines that tell a slow writer (a high minimum) from a slow reader. */
  List<String> formatTable() {
    List<String> lines = new ArrayList<>();
    lines.add("kind\ttime_s\tfolder\tpath\tbytes\twriter\tmin_ms\tp50_ms\tmax_ms\tslowest_reader");
    samples.forEach(sample -> lines.add(formatLine("online", sample)));
    returningSamples.forEach(sample -> lines.add(formatLine("returning", sample)));
    return lines;
  }

  private String formatLine(String kind, Sample sample) {
    Save save = sample.save();
    List<Double> millis = List.copyOf(sample.millisByReader().values());
    return String.format(
        Locale.ROOT,
        "%s\t%.3f\t%d\t%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%d",
        kind,
        save.timeMicros() / 1e6,
        save.folder(),
        save.file().path(),
        save.file().size(),
        workload.getWriter(save),
        Collections.min(millis),
        Figures.computeMedian(millis),
        Collections.max(millis),
        Collections.max(sample.millisByReader().entrySet(), Map.Entry.comparingByValue()).getKey());
  }

  /** In S8, a save made while the devices are paused is timed from when they resume. */
  private void addSave(Save save) throws IOException {
    int writer = workload.getWriter(save);
    long startMicros = requireTime(getDevice.apply(writer).closeMicros(), save.index(), writer);
    if (plan.scenario() == Scenario.S8 && startMicros >= Phase.RECONNECT.getStartMicros(plan)) {
      startMicros = Math.max(startMicros, Phase.RECONNECT.getEventMicros(plan));
    }
    Map<Integer, Double> onlineMillis = new HashMap<>();
    Map<Integer, Double> returningMillis = new HashMap<>();
    for (int reader : workload.listDevices(save.folder())) {
      if (reader != writer) {
        long micros = requireTime(getDevice.apply(reader).arrivalMicros(), save.index(), reader);
        if (wasAbsent(writer, micros) || wasAbsent(reader, micros)) {
          long returnMicros = Phase.RETURN.getStartMicros(plan);
          long fromMicros =
              micros < returnMicros ? startMicros : Math.max(startMicros, returnMicros);
          returningMillis.put(reader, (micros - fromMicros) / 1e3);
        } else {
          onlineMillis.put(reader, (micros - startMicros) / 1e3);
        }
      }
    }
    if (!onlineMillis.isEmpty()) {
      samples.add(new Sample(save, onlineMillis));
    }
    if (!returningMillis.isEmpty()) {
      returningSamples.add(new Sample(save, returningMillis));
    }
  }

  private boolean wasAbsent(int device, long beforeMicros) {
    return workload.isReturning(device) && beforeMicros >= Phase.FAULT.getStartMicros(plan);
  }

  private static <K> long requireTime(Map<K, Long> microsByKey, K key, int device)
      throws IOException {
    Long micros = microsByKey.get(key);
    if (micros == null) {
      throw new IOException("device %d has no record of save %s".formatted(device, key));
    }
    return micros;
  }
}
