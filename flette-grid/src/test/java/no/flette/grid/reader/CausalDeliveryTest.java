package no.flette.grid.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import no.flette.core.DotSet;
import no.flette.grid.reader.CausalDelivery.Priority;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CausalDeliveryTest {
  private static final long REPLICA_ID = 1;
  private static final long OTHER_REPLICA_ID = 2;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Long> mergedCounters = new ArrayList<>();
  private final List<DotSet> gaps = new ArrayList<>();
  private DotSet knowledge = DotSet.EMPTY;
  private long otherCounter;
  private final Environment environment = world.addNode("device").getEnvironment();
  private final CausalDelivery delivery =
      new CausalDelivery(environment, () -> knowledge, gaps::add);

  @Test
  void timeoutOfSaveDoesNotReleaseLowerPriorities() {
    addSegment(2, Priority.BACKLOG);
    addSegment(3, Priority.URGENT);
    addSegment(4, Priority.SAVE);
    world.runFor(Duration.ofMillis(100));
    assertThat(mergedCounters).containsExactly(4L);

    addSegment(1, Priority.BACKLOG);
    world.runFor(Duration.ofMillis(100));
    assertThat(mergedCounters).containsExactly(4L, 1L, 2L, 3L);
  }

  @Test
  void onlySavesOvertakeACheckpointUntilTheTimeout() {
    delivery.setAwaitingCheckpoint(true);
    addSegment(2, Priority.BACKLOG);
    addSegment(3, Priority.URGENT);
    addSegment(4, Priority.SAVE);
    world.runFor(Duration.ofSeconds(19));
    assertThat(mergedCounters).containsExactly(4L);

    delivery.setAwaitingCheckpoint(true);
    world.runFor(Duration.ofSeconds(2));
    assertThat(mergedCounters).containsExactlyInAnyOrder(2L, 3L, 4L);
  }

  @Test
  void stalledBacklogSkipsOnlyAbsentDots() {
    addSegment(3, Priority.BACKLOG);
    addSegment(2, Priority.BACKLOG);
    world.runFor(Duration.ofMillis(600));

    assertThat(mergedCounters).containsExactly(2L, 3L);
    assertThat(gaps).containsExactly(DotSet.ofRange(REPLICA_ID, 1, 1));
  }

  @Test
  void overdueItemDoesNotEndTheWaitOfYoungerItems() {
    addSegment(2, Priority.BACKLOG);
    deliverOtherSegments(45);
    addSegment(4, Priority.BACKLOG);
    deliverOtherSegments(15);
    assertThat(mergedCounters).containsExactly(2L);

    addSegment(3, Priority.BACKLOG);
    deliverOtherSegments(1);
    assertThat(mergedCounters).containsExactly(2L, 3L, 4L);
  }

  @Test
  @Timeout(20)
  void stallChecksReadEachLargeContextOnce() {
    CausalDelivery starved =
        new CausalDelivery(createEnvironmentWithoutDeferredTasks(), () -> knowledge, gaps::add);
    DotSet first = DotSet.ofRange(REPLICA_ID, 1, 1);
    starved.addItem(new CausalDelivery.Item(first, DotSet.EMPTY, Priority.BACKLOG, () -> {}));
    for (long counter = 2; counter <= 300; counter++) {
      DotSet dots = DotSet.ofRange(REPLICA_ID, counter, counter);
      DotSet context = createGap(counter).computeUnion(first);
      starved.addItem(new CausalDelivery.Item(dots, context, Priority.BACKLOG, () -> {}));
    }

    world.runFor(Duration.ofHours(2));

    assertThat(gaps).containsExactly(createGap(300));
  }

  private static DotSet createGap(long lastCounter) {
    return DotSet.ofIntervals(
        LongStream.range(10, 4010)
            .mapToObj(replica -> new DotSet.Interval(replica, 1, lastCounter))
            .toList());
  }

  private Environment createEnvironmentWithoutDeferredTasks() {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("executeDeferred")
                ? null
                : method.invoke(environment.scheduler(), arguments);
    Object scheduler =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, handler);
    return new Environment((Scheduler) scheduler, environment.clock(), environment.random());
  }

  /** Adds a segment of one record, whose context is all earlier records of its replica. */
  private void addSegment(long counter, Priority priority) {
    DotSet dots = DotSet.ofRange(REPLICA_ID, counter, counter);
    DotSet context = DotSet.ofRange(REPLICA_ID, 1, counter).computeDifference(dots);
    Runnable merge =
        () -> {
          knowledge = knowledge.computeUnion(dots);
          mergedCounters.add(counter);
        };
    delivery.addItem(new CausalDelivery.Item(dots, context, priority, merge));
  }

  /** Delivers one independent segment every 100 ms, so that the backlog does not stall. */
  private void deliverOtherSegments(int segmentCount) {
    for (int index = 0; index < segmentCount; index++) {
      otherCounter++;
      DotSet dots = DotSet.ofRange(OTHER_REPLICA_ID, otherCounter, otherCounter);
      delivery.addItem(new CausalDelivery.Item(dots, DotSet.EMPTY, Priority.BACKLOG, () -> {}));
      world.runFor(Duration.ofMillis(100));
    }
  }
}
