# A feed glued a change to half a line

- **Found by** a model that let the output file run out of room.
- **Showed:** the repeated page began straight after the half line, so its first change was in no line of JSON.
- **Cause:** `leasegrid feed` never looked at how its file ended.
- **Fix:** it cuts off unfinished JSON at the file's end. A newline alone would have left a line that stops strict readers. Any other text is not the feed's to delete, and gets a newline.
- **Test:** `tests/faults/fixed/feed_glues_change_to_half_a_line.py`, `tests/clients/test_feed.py`.
