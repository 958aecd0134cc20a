# Joins in place
