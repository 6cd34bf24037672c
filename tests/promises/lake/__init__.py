"""An Iceberg table that `append` and `compact` keep, as pyiceberg sees it."""
