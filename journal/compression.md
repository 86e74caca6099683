# Compressing what is stored
