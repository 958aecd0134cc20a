# damaged_disk_test_finds_no_file

**Found by** the cluster test `a_damaged_disk_and_an_empty_one_heal_and_two_more_nodes_may_go`.

**Showed.** Node 2 had no segment file to damage.

**Cause.** The test was wrong. A load of that size makes two segments, each on six of the eight nodes, so about one run in 16 leaves a given node out.

**Fix.** It damages the fullest disk of four that it neither wipes nor stops. Each segment is on at least two of those.

**Cost.** None.

**Test.** The same one.
