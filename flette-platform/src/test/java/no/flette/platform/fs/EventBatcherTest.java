package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.platform.EventLoop;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;
import org.junit.jupiter.api.Test;

class EventBatcherTest {
  @Test
  void keepsTheLastOfEqualEvents() throws Exception {
    var writing = new Event(Kind.WRITING, "a");
    var changed = new Event(Kind.CHANGED, "a");
    assertThat(deliverEvents(List.of(writing, changed, writing))).containsExactly(changed, writing);
  }

  @Test
  void replacesTooManyEventsWithAnOverflow() throws Exception {
    List<Event> events =
        IntStream.rangeClosed(0, EventBatcher.MAX_PENDING_EVENTS)
            .mapToObj(index -> new Event(Kind.CHANGED, "file" + index))
            .toList();
    assertThat(deliverEvents(events)).containsExactly(EventBatcher.OVERFLOW);
  }

  private static List<Event> deliverEvents(List<Event> events) throws Exception {
    var batch = new CompletableFuture<List<Event>>();
    try (var loop = new EventLoop("test", batch::completeExceptionally)) {
      new EventBatcher(loop, batch::complete).addEvents(events);
      return batch.get();
    }
  }
}
