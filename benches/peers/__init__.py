"""Tables, sorted by skysort and by query engines under the same limits."""
