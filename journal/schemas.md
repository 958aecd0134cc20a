# Schemas and databases

## Names

Every object's name is a `FullName`: its schema's oid and its own text. Definitions already referred to objects by oid, so renaming a schema changes one entry.

What a written name means depends on a `Search`: the role, the database, `search_path` and the temporary schema. The binder, the catalogs' functions and the code
that prints definitions all take a `Catalog`, whose maps are shared between copies. So a session hands them a copy that carries its `Search`, and none of their
signatures changed. The plan cache is keyed by the `Search` too.

A cluster with only `public` sets `has_only_public`, and a lease call then finds its table with the one lookup that it had before.

Making an object used to need no announcement, since a node that misses a name reads the catalog again. That is no longer so if the new name *hides* one further
along somebody's path. Such a creation is now announced like a change.

## Databases

A database is a set of schemas in the one catalog. A catalog for each would have meant a version, a lease, spare copies and notes of changes for each, and roles
in yet another. The tools that need `CREATE DATABASE` want an empty place for tests, and get one. The price is that databases share the limit on definitions, and
take turns at changing them.

A backup stays one snapshot and a restore one transaction, because a superuser may name objects across databases.

## Left out

- Templates: copying a database means copying its tables' storage.
- `pg_catalog` later in the path: built-in names are bound before the catalog is asked.
