# What 0.9.1 mended, and what is left
