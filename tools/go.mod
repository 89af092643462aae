module sublet.example/sublet/tools

go 1.26
