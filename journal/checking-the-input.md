# Checking what was read of the input

Its last section is superseded by `finding-a-misread.md`.

## The problem

Intermediates have a checksum for each block. The input has none that a ranged read could use, and the final proof
compares the result with what the workers *read*. So a byte that flipped in a read of the input went into a committed
result. We first wrote this down as a limit, on the grounds that TLS protects the wire. But the stand-in's own
`--flip-byte` would then give a wrong answer with exit status 0, and memory and network cards flip bits outside TLS.

## Options

The costs are arithmetic; only the last option was built.

| option | cost | covers |
| --- | --- | --- |
| rely on TLS, and on `verify --input` | none | only those who verify |
| read everything twice | a whole pass more: 64 s at 10 TB | everything |
| never divide a file between runs | uneven runs; impossible for one huge object | |
| **combine the pieces' CRCs and compare with the store's** | one HEAD for each piece that is not a whole file, at most two a run | objects with a full-object CRC |

S3 gives an object that was uploaded without a checksum a CRC-64/NVME of the whole, and keeps a CRC-32 or CRC-32C that came
with it. A CRC is linear, so each worker moves the CRC of its piece up by the bytes that follow, and the first piece adds
the stored value. These *residues* are eight bytes that travel with the input's checksum through the indexes, and must
cancel before the last merge starts.

## What it does not do

A file that one worker reads whole is checked before its run is stored, and a mismatch costs a retry. For a shared file
the sum says that something was misread but not where, and later cells have been built on it, so the job fails and
must be restarted. Repairing would mean reading every piece again and discarding all that depends on the bad one, which
is most of a restart, for an event that TLS makes very rare.

Objects with only a CRC of their parts' CRCs, or with none, are not checked.
