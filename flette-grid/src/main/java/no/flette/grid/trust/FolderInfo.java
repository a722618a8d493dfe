package no.flette.grid.trust;

import java.time.Duration;
import no.flette.grid.FolderId;

/** What every node, including a server, knows about a folder. */
public record FolderInfo(FolderId id, Duration retention, int keyEpoch) {}
