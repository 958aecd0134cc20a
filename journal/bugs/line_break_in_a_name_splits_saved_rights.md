# line_break_in_a_name_splits_saved_rights

**Found by** reading. `accept-loss` tells the operator to delete lines of its file of rights, and to run the rest as the administrator.
A name with a line break spread its statement over two lines. With one of them deleted, the quotes no longer paired, and a user's name could run as SQL.

**Fix.** Such names and strings are written with escapes. `lost_catalog_writes_out_rights` demands whole statements on all lines.
