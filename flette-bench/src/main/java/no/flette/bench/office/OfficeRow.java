package no.flette.bench.office;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rows of the office in the order in which they run. docs/performance.md defines each one. */
enum OfficeRow {
  R2(Layout.OFFICE),
  R3(Layout.OFFICE),
  R1(Layout.OFFICE),
  R4(Layout.OFFICE),
  R8(Layout.OFFICE),
  R1F(Layout.FAULTY_OFFICE),
  R3I(Layout.BUSY_OFFICE),
  R5(Layout.SITE),
  R6(Layout.SITE),
  R6B(Layout.SITE),
  R7(Layout.SITE),
  R5S(Layout.TWO_SITES),
  R6L(Layout.SHARED_SITE),
  R9(Layout.LARGE_OFFICE),
  R9I(Layout.BUSY_LARGE_OFFICE);

  /** Rows with one layout share a started office. Each import has its own, to bound the space. */
  enum Layout {
    OFFICE(0, 0),
    FAULTY_OFFICE(0, 0),
    BUSY_OFFICE(0, 0),
    SITE(1, 1),
    TWO_SITES(2, 1),
    SHARED_SITE(1, 6),
    LARGE_OFFICE(0, 0),
    BUSY_LARGE_OFFICE(0, 0);

    final int siteCount;
    final int devicesPerSite;

    Layout(int siteCount, int devicesPerSite) {
      this.siteCount = siteCount;
      this.devicesPerSite = devicesPerSite;
    }

    int getOfficeDeviceCount(OfficeSize size) {
      return this == LARGE_OFFICE || this == BUSY_LARGE_OFFICE
          ? 1 + size.getReaderCount()
          : size.getDeviceCount();
    }
  }

  final Layout layout;

  OfficeRow(Layout layout) {
    this.layout = layout;
  }

  /** Groups {@code rows} by office, in running order. R1 and R4 are one workload. */
  static Map<Layout, List<OfficeRow>> groupRows(List<OfficeRow> rows) {
    return rows.stream()
        .map(row -> row == R4 ? R1 : row)
        .distinct()
        .sorted()
        .collect(Collectors.groupingBy(row -> row.layout, TreeMap::new, Collectors.toList()));
  }

  /** Returns whether a system without servers can run this row. */
  boolean supportsPeer() {
    return this != R1F && this != R7;
  }

  void measureRow(Office office) throws IOException, InterruptedException {
    switch (this) {
      case R1, R4 -> ImportRows.measureImport(office, "R1", "R4", List.of());
      case R1F -> ImportRows.measureImport(office, "R1f", "R1f", office.size.getFaults());
      case R2 -> SingleSaveRows.measureSmallSaves(office);
      case R3 -> SingleSaveRows.measureLargeSaves(office);
      case R3I -> ImportRows.measureLargeSavesDuringImport(office);
      case R5 -> SiteRows.measureFromSite(office);
      case R5S -> SiteRows.measureBetweenSites(office);
      case R6 -> SiteRows.measureToSite(office);
      case R6B -> SiteRows.measureBehindBulk(office, "R6b");
      case R6L -> SiteRows.measureBehindBulk(office, "R6l");
      case R7 -> InterruptionRow.measureInterruptedUpload(office);
      case R8 -> SingleSaveRows.measureReuse(office);
      case R9 -> SingleSaveRows.measureFanOut(office);
      case R9I -> ImportRows.measureImport(office, "R9i", "R9i", List.of());
    }
  }
}
