# Fair shares for queries
