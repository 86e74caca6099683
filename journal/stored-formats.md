# One way to version what is stored

## The problem

Stored data had grown by five tricks: lists at the end of a value (`@AddedLater`), optional trailers, decoding twice, a negated node ID and a negative salt. None could add a field inside a list, or say that a tag was too new. Three readers were unsafe.

- `SmallFile.decode` and the controller ignored bytes after a value, so an older node would drop a newer field in silence.
- `Baselines` wrote nothing when it was empty, so the next trailer would have been read as baselines.
- An entry of an unknown kind, with a sound checksum, counted as a torn tail. Recovery cut the log there.

## Options

| option | verdict |
| --- | --- |
| Tagged fields, as in Protocol Buffers | An old reader skips what it does not know. Replicas that apply different parts of an entry diverge, so the reader must refuse |
| One number for the folder, and a conversion at the start | Entries are replicated byte for byte, so they cannot be converted on one node |
| A prefix on each state and body | No first byte is free: the controller's state starts with a random number. It would need an overlong varint, which is a sixth trick |
| **A number in each container, and `@Since` on what is new** | Chosen. An entry had seven unused bits, so it costs no byte. A checkpoint grows by one |

A checkpoint has two numbers, because compaction rewrites the file around a state that it does not decode.

## Stopping the old releases

The first plan was to let the format byte of `node/directory` do it. That stops 5e4459dc. But c79de7e takes an unknown format for damage, and [goes on to delete files](bugs/old-release-on-a-new-folder.md). So the file starts with 23 fixed bytes, which c79de7e reads as another node's directory, and which 5e4459dc cannot decode. The price is that 5e4459dc's message names format 2 twice. Its advice, to start the version that wrote the folder, is right.

## What rolling upgrades will add

Readers need nothing more. Writers now use `Format.CURRENT`, and must use the format that the controller has committed: `SmallFile.encode`, `Entry.create`, `Archive.close`, and the encoders of `Batch`, `Lanes` and `Controller`. `Codec.in` is already the check that nothing newer is written. Format 3 is the oldest that such a cluster can run in.
