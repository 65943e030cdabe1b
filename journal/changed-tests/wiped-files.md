# The tests of wiped files

[A second reader](worst-bugs-of-0.5.0.md) judged two tests looser than before format 3, since both their files were forced to one seal. These replace them, and [are stricter](second-reading-of-0.6.0.md).

- `WipeTest.exceptForItsNameAWipedFileIsTheSameWhateverTheRowsWere`
- `PieceAttributesTest.aWipedBodyIsTheSameWhateverTheErasedAttributesWere`

The file with the secret is again the builder's own output under the salt 0. The innocent one is given that file's name, and is sealed with it. After the wipe every byte must be equal, where the first versions passed over the digest and parts of the header.

Taking the seal off both files in place of that failed, since the header's checksums depend on it too.
