"""A colleague's new file must arrive under its name while another document with a similar name is open."""
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_new_file_beside_open_document(cluster, reader, writer):
    write_file(writer.root / "01 Referat.docx", b"first minutes")
    write_file(writer.root / "plan.dwg", b"drawing")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        # The lock names of Word for "01 Referat.docx" and of AutoCAD for "plan.dwg".
        write_file(reader.root / "~$ Referat.docx", b"lock")
        write_file(reader.root / "plan.dwl", b"lock")
    time.sleep(2)

    new_files = {"02 Referat.docx": b"second minutes", "plan.dxf": b"export"}
    for name, content in new_files.items():
        write_file(writer.root / name, content)
    cluster.wait_for_sync()
    wait_until(lambda: all((reader.root / name).exists() for name in new_files))

    for name, content in new_files.items():
        check_equal(f"content of {name}", read_file(reader.root / name), content)


run_scenario(test_new_file_beside_open_document)
