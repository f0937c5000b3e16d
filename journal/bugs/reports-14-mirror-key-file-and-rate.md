# The key file and `--rate` had rules of their own

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** A key with a byte order mark was refused, and `--rate 100Mb` meant bytes.
- **Cause.** Both had their own parsing.
- **Fix.** They use the decoding and the size type of the configuration.
- **Cost.** Rates in bits, or with a comma, are refused.
- **Test.** `TestKeyFileMayHaveByteOrderMark`, `TestMirrorPushCreatesNoTargetWhereOneHasDisappeared`
