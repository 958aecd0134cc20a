# A load's check grew with the square of its files

- **Found by** a model that loaded tiny segments, as a stand-in for terabytes.
- **How it showed.** With 41,000 files written, one thread of the gateway worked for 14 s. With 200,000 it had not ended after eight minutes.
- **Cause.** `pieces` filtered all the files for each piece.
- **Fix.** Each file finds its first piece by a binary search (`rows/src/pieces.rs`).
- **Test.** `load_checks_in_the_square_of_its_files.py`.
