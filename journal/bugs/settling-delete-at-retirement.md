# A delete just before a folder's retirement was undone

**Found by.** An independent tester (a model), once. Five directed variants missed it.

**Symptom.** After the retirement was cancelled, the deleted file returned.

**Cause.** A delete is captured 1 to 30 s after its file has vanished, and only if the write access has lasted throughout.

**Fix.** It is also captured if the removal was recorded before the retirement's time. That compares the device's clock with the administrator's.

**Test.** `AccessLapseScenarioTest#deleteThatIsStillSettling*`.
