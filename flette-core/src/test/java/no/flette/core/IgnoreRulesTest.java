package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import no.flette.core.IgnoreRules.Tier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IgnoreRulesTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          OS_METADATA, false, .DS_Store ._plan.dwg Thumbs.db desktop.ini
          OS_METADATA, true, .Spotlight-V100 .fseventsd .TemporaryItems
          LOCK, false, a.dwl a.dwl2 a.pln.lck a.3dm.rhl a.3dmrhl ~a~x.idlk ~$a.xlsx .~lock.a.odt#
          TEMPORARY, false, a.tmp ~WRD0001.tmp .tmp a.osl-tmp a.pln.tc a.sv$ a.ac$ a.crdownload
          TEMPORARY, false, a.zip.part a.docx.sb-1a2b3c4d-XyZ123 a.blend@ .goutputstream-A1B2C3
          TEMPORARY, false, .fuse_hidden0000001a00000001 .nfs00000000001a2b3c00000001
          TEMPORARY, true, .Trash .Trash-1000
          LOCK, false, .a.txt.swp .a.txt.swo
          SYNCED, true, 2027.SB-Tinghus 04.SB-leveranse a.sb-1a2b3c4d .Trash-talk Trash
          SYNCED, false, bracket.part a.sb-01 a.blend a.blend1 macro.swp .nfs .Trash
          TEMPORARY, true, Revit_temp .Trashes $RECYCLE.BIN a.docx.sb-1a2b3c4d-XyZ123
          SYNCED, false, plan.dwg plan.bak Hus.0001.rvt a.bpn a.3dmbak a.skb a~.skp Målestokk
          SYNCED, false, .gitignore ~plan.dwg a.log a.dat a.db a.lck a.tc a.obj a.lsp 1A2B3C4D
          SYNCED, false, Icon tmp a.tmp.pdf a.partial .~lock.a Plan.sb-01.dwg Revit_temp .fseventsd
          SYNCED, true, Hus_backup .git a.tmp a.part ._a ~$a Thumbs.db
          """)
  void classifiesNamesInAnyCase(Tier expected, boolean isDirectory, String names) {
    for (String name : names.split(" ", -1)) {
      assertThat(IgnoreRules.classifyName(name, isDirectory)).as(name).isEqualTo(expected);
      assertThat(IgnoreRules.classifyName(name.toUpperCase(Locale.ROOT), isDirectory))
          .as(name)
          .isEqualTo(expected);
    }
  }

  @Test
  void classifiesMacIconFileAsOsMetadata() {
    assertThat(IgnoreRules.classifyName("Icon\r", false)).isEqualTo(Tier.OS_METADATA);
  }

  @ParameterizedTest
  @CsvSource({
    "Plan 1.dwl, Plan 1.dwg",
    "PLAN.DWL2, plan.dwg",
    "a.b.dwl, a.b.dxf",
    "Ma\u030alestokk.dwl, MÅLESTOKK.dwg",
    "Hus.pln.lck, Hus.pln",
    "Tak.3dm.rhl, Tak.3dm",
    "Tak.rhl, Tak.3dm",
    "Tak.3dmrhl, Tak.3dm",
    "~brosjyre~0kjyv(.idlk, Brosjyre.indd",
    "~konkurranseforslag~a1~2c.idlk, Konkurranseforslag 2027.indd",
    "~$Budsjett.xlsx, Budsjett.xlsx",
    "~$Møte.pptx, Møte.pptx",
    "~$Brev.docx, Brev.docx",
    "~$eferat.docx, Referat.docx",
    "~$skrivelse.docx, Beskrivelse.docx",
    ".notes.txt.swp, notes.txt",
    ".profile.swo, .profile",
    ".~lock.Notat.odt#, Notat.odt"
  })
  void matchesLockToDocument(String lockName, String documentName) {
    assertThat(IgnoreRules.classifyName(lockName, false)).isEqualTo(Tier.LOCK);
    assertThat(IgnoreRules.isLockFor(lockName, documentName)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "plan.dwl, plan.pdf",
    "plan.dwl, plan2.dwg",
    "plan.bak, plan.dwg",
    "Hus.pln.lck, Hus.bpn",
    "Tak.3dm.rhl, Tak.3dmbak",
    "~brosjyre~x.idlk, Brosjyre.pdf",
    "~brosjyre~x.idlk, Plakat.indd",
    "~~x.idlk, Plakat.indd",
    "~$Budsjett.xlsx, 2 Budsjett.xlsx",
    "~$krivelse.docx, Beskrivelse.docx",
    "~$Brev.docx, ~$Brev.docx",
    ".notes.txt.swp, notes",
    ".~lock.Notat.odt#, Notat.ods"
  })
  void rejectsLockOfOtherDocument(String lockName, String documentName) {
    assertThat(IgnoreRules.isLockFor(lockName, documentName)).isFalse();
  }
}
