# What each interface costs

The measurements are under way.
