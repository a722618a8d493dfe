package no.flette.grid.backup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.MissingKeyException;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.BackupBlock;
import no.flette.grid.proto.BackupCheckpoint;
import no.flette.grid.proto.BackupMilestone;
import no.flette.grid.proto.BackupRun;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.grid.proto.VolumeContents;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * What the volumes of one folder's backup contain. Confined to the event loop once it is loaded.
 */
public final class BackupCatalog {
  private static final Pattern FOLDER_NAME = Pattern.compile("[0-9a-f]{16}");
  private static final Pattern VOLUME_NAME = Pattern.compile("([0-9]{8})\\.(volume|summary)");
  private static final String SUMMARY_ROOT = "summaries";

  record Block(List<ChunkRef> chunks, DotSet dots, DotSet incompleteDots) {}

  record Base(
      SignedCheckpoint checkpoint, List<ChunkRef> header, DotSet vector, boolean isComplete) {}

  record MilestoneCopy(Base pages, MilestoneLabel label) {}

  /** A finished run, which knew the first {@code baseCount} bases. */
  record Run(long timeMillis, DotSet vector, boolean isPartial, boolean wasOpen, int baseCount) {}

  /** The frame of {@code chunk}, whose range and key epoch are those of the backup's copy. */
  record StoredChunk(int volumeNumber, long position, ChunkRef chunk) {}

  private record StoredPack(int volumeNumber, long position, PackId id, int keyEpoch) {}

  final FileSystem directory;
  final FolderId folderId;
  final FolderKeys keys;
  final List<Block> blocks = new ArrayList<>();
  final List<Base> bases = new ArrayList<>();
  final Map<Hash, MilestoneCopy> milestonesById = new LinkedHashMap<>();
  final List<Run> runs = new ArrayList<>();
  final List<Integer> readableVolumes = new ArrayList<>();
  final SortedMap<Integer, String> damageByVolume = new TreeMap<>();

  /** The summaries that readable volumes should have, but that are missing or damaged. */
  final List<VolumeContents> missingSummaries = new ArrayList<>();

  private final Set<Integer> repairedVolumes = new HashSet<>();

  /** The volumes whose entries were read, from themselves or from their summaries. */
  private final Set<Integer> knownVolumes = new HashSet<>();

  private final ChunkIndex index = new ChunkIndex();
  private final List<StoredPack> packs = new ArrayList<>();
  private String folderName;
  private int nextVolumeNumber;
  private long chunkCount;
  private boolean isRegistered;
  private int lastRunVolumeNumber = -1;
  private @Nullable IOException missingKeyError;
  private boolean isFolderPurged;

  private BackupCatalog(FileSystem directory, FolderId folderId, FolderKeys keys) {
    this.directory = directory;
    this.folderId = folderId;
    this.keys = keys;
    this.folderName = folderId.toString();
  }

  /** Returns the folders that have a backup in {@code directory}. Blocking. */
  public static List<FolderId> listFolders(FileSystem directory) throws IOException {
    return listNames(directory, "", SUMMARY_ROOT).stream()
        .filter(FOLDER_NAME.asMatchPredicate())
        .sorted()
        .map(name -> new FolderId(HexFormat.fromHexDigitsToLong(name)))
        .toList();
  }

  /** Records that {@code directory} is to have a backup of {@code folderId}. Blocking. */
  public static void registerFolder(FileSystem directory, FolderId folderId) throws IOException {
    FileOperations.ensureDirectory(directory, getSummaryDirectory(folderId));
  }

  /** Reads each volume's table of contents, and records those that are unreadable. Blocking. */
  public static BackupCatalog loadCatalog(FileSystem directory, FolderId folderId, FolderKeys keys)
      throws IOException {
    BackupCatalog catalog = new BackupCatalog(directory, folderId, keys);
    catalog.isRegistered = directory.statPath(getSummaryDirectory(folderId)) != null;
    catalog.listVolumeNumbers().forEach(catalog::loadVolume);
    return catalog;
  }

  /** Returns {@link #getFolderName}, reading only the volumes since the last run. Blocking. */
  public static String readFolderName(FileSystem directory, FolderId folderId, FolderKeys keys)
      throws IOException {
    for (int number : new BackupCatalog(directory, folderId, keys).listVolumeNumbers().reversed()) {
      BackupCatalog catalog = new BackupCatalog(directory, folderId, keys);
      catalog.loadVolume(number);
      if (!catalog.runs.isEmpty()) {
        return catalog.folderName;
      }
    }
    return folderId.toString();
  }

  /** Returns the folder's name at the last run, or its ID if no run has finished. */
  public String getFolderName() {
    return folderName;
  }

  /** Returns whether a run found the folder purged, so that it had only milestones to copy. */
  boolean isFolderPurged() {
    return isFolderPurged;
  }

  /** Returns whether the backup has volumes, but the keys open none of them. */
  public boolean isUnreadable() {
    return knownVolumes.isEmpty() && !damageByVolume.isEmpty();
  }

  /** Returns why some volumes cannot be judged, if the keys are older than the backup. */
  Optional<String> findKeyProblem() {
    return Optional.ofNullable(missingKeyError)
        .map(error -> Errors.describeError(error) + "; use --key, or a home that has synced since");
  }

  /** Returns why the backup may have a run for {@code timeMillis} that it cannot read. */
  public Optional<String> findUnreadableRun(long timeMillis) {
    if (runs.stream().anyMatch(run -> !run.isPartial() && run.timeMillis() >= timeMillis)) {
      return Optional.empty();
    }
    return damageByVolume.tailMap(lastRunVolumeNumber + 1).keySet().stream()
        .filter(number -> !knownVolumes.contains(number))
        .findFirst()
        .map(number ->
            "%s may have a later run, and is unreadable: %s"
                .formatted(
                    getVolumePath(number), findKeyProblem().orElse(damageByVolume.get(number))));
  }

  /** Returns whether a volume is lost together with its summary. */
  boolean hasUnknownEntries() {
    return !knownVolumes.containsAll(damageByVolume.keySet());
  }

  /** Returns the lost summaries. An interrupted run may not have written its last one. */
  List<String> listLostSummaries() {
    return missingSummaries.stream()
        .map(VolumeContents::getNumber)
        .filter(number -> number < nextVolumeNumber - 1 || !isRegistered)
        .map(this::getSummaryPath)
        .toList();
  }

  /** Describes the damaged volumes for which a run has, or has not, copied what the grid had. */
  public List<String> listDamage(boolean isRepaired) {
    return damageByVolume.entrySet().stream()
        .filter(damage -> repairedVolumes.contains(damage.getKey()) == isRepaired)
        .map(damage -> getVolumePath(damage.getKey()) + ": " + damage.getValue())
        .toList();
  }

  String getVolumePath(int number) {
    return String.format(Locale.ROOT, "%s/%08d.volume", folderId, number);
  }

  String getSummaryPath(int number) {
    return String.format(Locale.ROOT, "%s/%08d.summary", getSummaryDirectory(folderId), number);
  }

  /** Returns every directory on the paths of the folder's files. */
  List<String> listDirectories() {
    return List.of("", folderId.toString(), SUMMARY_ROOT, getSummaryDirectory(folderId));
  }

  private static String getSummaryDirectory(FolderId folderId) {
    return SUMMARY_ROOT + "/" + folderId;
  }

  FileHandle openVolume(int number) throws IOException {
    return directory.openFile(getVolumePath(number), FileSystem.OpenMode.READ);
  }

  int getNextVolumeNumber() {
    return nextVolumeNumber;
  }

  long getChunkCount() {
    return chunkCount;
  }

  boolean hasChunk(Hash hash) {
    return index.findLocation(hash) != null;
  }

  boolean hasChunks(List<ChunkRef> chunks) {
    return chunks.stream().allMatch(chunk -> hasChunk(chunk.hash()));
  }

  /** Returns the newest copy of the plaintext that {@code chunk} names. */
  @Nullable StoredChunk findChunk(ChunkRef chunk) {
    ChunkIndex.Location location = index.findLocation(chunk.hash());
    if (location == null) {
      return null;
    }
    StoredPack pack = packs.get(location.packIndex());
    PackRange range = new PackRange(pack.id(), location.offset(), location.length());
    return new StoredChunk(
        pack.volumeNumber(),
        pack.position() + (long) ReedSolomon.FRAGMENT_COUNT * range.offset(),
        new ChunkRef(range, pack.keyEpoch(), chunk.size(), chunk.hash()));
  }

  /** Forgets a damaged chunk, unless a later volume has another copy. */
  void removeChunk(StoredChunk damaged) {
    if (damaged.equals(findChunk(damaged.chunk()))) {
      index.removeLocation(damaged.chunk().hash());
    }
  }

  /** Adds whole packs, whose frames are consecutive from {@code startPosition}. */
  void addChunks(int volumeNumber, long startPosition, List<ChunkRef> chunks) {
    long position = startPosition;
    for (ChunkRef chunk : chunks) {
      PackRange range = chunk.range();
      if (range.offset() == 0) {
        packs.add(new StoredPack(volumeNumber, position, range.packId(), chunk.keyEpoch()));
      }
      index.putLocation(
          chunk.hash(), new ChunkIndex.Location(packs.size() - 1, range.offset(), range.length()));
      position += VolumeCodec.getFrameLength(chunk);
    }
    chunkCount += chunks.size();
  }

  /** Returns the dots of the stored commits. */
  DotSet collectLogDots() {
    return collectBlockDots(Block::dots);
  }

  /** Returns the dots of the commits that were stored with all their content. */
  DotSet collectCompleteDots() {
    return collectBlockDots(block -> block.dots().computeDifference(block.incompleteDots()));
  }

  static DotSet collectBaseDots(List<Base> bases) {
    return bases.stream().map(Base::vector).reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  private DotSet collectBlockDots(Function<Block, DotSet> getter) {
    return blocks.stream()
        .filter(block -> hasChunks(block.chunks()))
        .map(getter)
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  private static Set<String> listNames(FileSystem directory, String... paths) throws IOException {
    Set<String> names = new HashSet<>();
    for (String path : paths) {
      if (directory.statPath(path) != null) {
        names.addAll(directory.listNames(path));
      }
    }
    return names;
  }

  private List<Integer> listVolumeNumbers() throws IOException {
    return listNames(directory, folderId.toString(), getSummaryDirectory(folderId)).stream()
        .map(VOLUME_NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Integer.parseInt(matcher.group(1)))
        .distinct()
        .sorted()
        .toList();
  }

  private void loadVolume(int number) {
    if (number > nextVolumeNumber) {
      damageByVolume.put(nextVolumeNumber, "missing; the next volume is number " + number);
    }
    nextVolumeNumber = number + 1;
    VolumeContents entries = readSummary(number);
    try {
      VolumeCodec.Table table = readTable(getVolumePath(number), number);
      addChunks(
          number,
          table.dataPosition(),
          WireTypes.fromChunkProtos(table.contents().getChunksList()));
      readableVolumes.add(number);
      VolumeContents summary = VolumeCodec.createSummary(table.contents());
      if (!summary.equals(entries)) {
        missingSummaries.add(summary);
        entries = summary;
      }
    } catch (IOException error) {
      recordDamage(number, error);
    }
    if (entries != null) {
      try {
        addEntries(entries);
        knownVolumes.add(number);
      } catch (FormatException error) {
        recordDamage(number, error);
      }
    }
  }

  private void recordDamage(int number, IOException error) {
    if (Errors.findCause(error, MissingKeyException.class).isPresent()) {
      missingKeyError = error;
    }
    damageByVolume.put(
        number, error instanceof NoSuchFileException ? "missing" : Errors.describeError(error));
  }

  /** Returns null if the summary is missing or damaged. */
  private @Nullable VolumeContents readSummary(int number) {
    try {
      return readTable(getSummaryPath(number), number).contents();
    } catch (IOException _) {
      return null;
    }
  }

  private VolumeCodec.Table readTable(String path, int number) throws IOException {
    try (FileHandle file = directory.openFile(path, FileSystem.OpenMode.READ)) {
      VolumeCodec.Table table = VolumeCodec.readTable(file, keys);
      FormatException.checkRange("volume number", table.contents().getNumber(), number, number);
      return table;
    }
  }

  private static Base parseBase(BackupCheckpoint base) throws FormatException {
    return new Base(
        Checkpoints.parseCheckpoint(base.getCheckpoint()),
        WireTypes.fromChunkProtos(base.getHeaderList()),
        WireTypes.fromProto(base.getVector()),
        base.getIsComplete());
  }

  private void addEntries(VolumeContents contents) throws FormatException {
    for (BackupBlock block : contents.getBlocksList()) {
      blocks.add(
          new Block(
              WireTypes.fromChunkProtos(block.getCommitsList()),
              WireTypes.fromProto(block.getDots()),
              WireTypes.fromProto(block.getIncompleteDots())));
    }
    for (BackupCheckpoint base : contents.getBasesList()) {
      bases.add(parseBase(base));
    }
    for (BackupMilestone milestone : contents.getMilestonesList()) {
      Base pages = parseBase(milestone.getPages());
      // What a failed repair lacks of a complete copy is damage, and no gap of the grid.
      milestonesById.merge(
          pages.checkpoint().id(),
          new MilestoneCopy(pages, milestone.getLabel()),
          (earlier, later) -> earlier.pages().isComplete() ? earlier : later);
    }
    if (contents.hasRun()) {
      BackupRun run = contents.getRun();
      DotSet vector = WireTypes.fromProto(run.getVector());
      runs.add(
          new Run(run.getTimeMillis(), vector, run.getIsPartial(), run.getWasOpen(), bases.size()));
      lastRunVolumeNumber = contents.getNumber();
      folderName = run.getFolderName();
      isFolderPurged |= run.getIsPurged();
      repairedVolumes.addAll(run.getRepairedVolumesList());
    }
  }
}
