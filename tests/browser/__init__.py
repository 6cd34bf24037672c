"""Tests of the report in a real browser. SKYSORT names the binary, and Chromium comes from the PATH."""
