package no.flette.device.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.QueueBudgets;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class PathTableTest {
  private static final Map<String, String> PARTNERS = Map.of("first", "second", "second", "third");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");
  private PathTable table;

  @Test
  void waitCoversAChainOfPartnersThatBeganLater() throws Exception {
    FolderContext context = createContext();
    table = new PathTable(context, new ScanQueue(context), this::reconcileTask);
    PathTask first = table.requireTask("first", Lane.INTERACTIVE);
    table.requireChange(first, context.getGeneration());
    CompletableFuture<Void> published =
        context.generations().awaitWork(Generations.Kind.PUBLICATION);
    table.requestRead("third", Lane.INTERACTIVE, context.getGeneration());
    table.requestRead("second", Lane.INTERACTIVE, context.getGeneration());
    world.runFor(Duration.ofSeconds(1));

    table.wakeTask(first);
    world.runFor(Duration.ofSeconds(1));

    assertThat(published).isNotDone();
  }

  private void reconcileTask(PathTask task) {
    table.endWait(task);
    task.isReady = false;
    String partner = PARTNERS.get(task.path);
    table.startWait(
        task,
        partner == null
            ? new Step.Wait(WaitCondition.WRITABLE_FOLDER)
            : new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(partner), null, null));
  }

  /** Returns a context with only the components that the table uses. */
  private FolderContext createContext() throws IOException, ReflectiveOperationException {
    Environment environment = node.getEnvironment();
    QueueBudgets budgets = QueueBudgets.createDefault();
    FolderIndex index =
        new FolderIndex(
            environment.scheduler(),
            node.getStores().openStore("index"),
            budgets.cachedEntries(),
            IndexMigration.createMigration(environment.clock()));
    List<Object> components =
        List.of(environment, budgets, index, new Generations(environment.scheduler()));
    Class<?>[] types =
        Stream.of(FolderContext.class.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    return FolderContext.class
        .getConstructor(types)
        .newInstance(
            Arrays.stream(types)
                .map(type -> components.stream().filter(type::isInstance).findFirst().orElse(null))
                .toArray());
  }
}
