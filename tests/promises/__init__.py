"""A black-box checker of skysort's promises. It knows only the command line and the documented store layout."""
