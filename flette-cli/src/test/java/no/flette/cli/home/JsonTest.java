package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.device.DeviceApi.Status;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void parsesStatusOfTheFirstRelease() throws IOException {
    Status status =
        Json.parseValue(
            """
            {"reachable_server_count": 10, "server_count": 10, "is_paused": false,
             "folders": {"a": {"file_count": 1, "problems": [], "blocked": [], "open_elsewhere": []}}}
            """,
            Status.class);

    assertThat(status.transfers()).isEmpty();
    assertThat(status.massDeletes()).isEmpty();
    assertThat(status.folders().values())
        .singleElement()
        .satisfies(folder -> assertThat(folder.warnings()).isEmpty());
  }
}
