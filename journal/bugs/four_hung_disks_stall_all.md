# Four hung disks of nine were said to make every node `stalled` (not a bug)

- **Found by** a model that read the code.
- **Tried:** nine real processes, four of whose disks hung for 30 s while a client wrote. Just those four were `stalled`, and had a note. The others stayed `up`.
  `status` said "fewer than 6 disks take writes", which is true, and it was healthy again once the disks answered.
